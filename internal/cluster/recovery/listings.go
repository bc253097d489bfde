package recovery

// Listings are the commands that show the records whose latest changes a recovery of the meta range may have lost.
// Every such kind of record is in one of them, which the test of kinds checks.
var Listings = []string{
	"ebb users", "ebb settings", "ebb index list", "ebb pin", "ebb freeze", "ebb check", "ebb feeds", "ebb backup", "ebb erasures", "ebb rewinds", "ebb nodes", "ebb audit",
}
