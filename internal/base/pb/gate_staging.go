package pb

// GateStagingByNode is for a rewind's Stage as a wide request, which a node of release 0.6.0 would refuse.
const GateStagingByNode Gate = Version7
