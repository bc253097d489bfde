package freeze

// BackedUp is the prefix of the records, each a pb.Freeze, that a backup takes.
const BackedUp = prefix
