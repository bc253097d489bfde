package pb

import "sync"

// Most requests are gets of one cached key. Fresh memory for each answer is never in the processor's cache, so those that have been sent are used again.

// keptValueBytes is the most room for a value that an unused response keeps.
const keptValueBytes = 16 << 10

var (
	getResponses sync.Pool
	// unshared follows the only version of a response that nothing else points into. A second version takes its place.
	unshared = new(Version)
)

// NewGetResponse returns the answer to a get, with no versions yet, and room for the first.
// If anything else is to keep a version, the result's list must be clipped to its length.
func NewGetResponse(at int64) (response *Response, room *Version) {
	response, ok := getResponses.Get().(*Response)
	if !ok {
		m := new(struct {
			response Response
			oneof    Response_Get
			result   GetResult
			list     [2]*Version
			version  Version
		})
		m.list = [...]*Version{&m.version, unshared}
		response, m.response.Result, m.oneof.Get, m.result.Versions = &m.response, &m.oneof, &m.result, m.list[:1]
	}
	result := response.GetGet()
	room = result.Versions[0]
	result.At, result.Versions = at, result.Versions[:0]
	return response, room
}

// Recycle takes any response that its receiver has encoded, and no longer needs.
func (r *Response) Recycle() {
	result := r.GetGet()
	versions := result.GetVersions()
	if len(versions) != 1 || cap(versions) != 2 || versions[:2][1] != unshared || cap(versions[0].Value) > keptValueBytes {
		return
	}
	*r, *result, *versions[0] = Response{Result: r.Result}, GetResult{Versions: versions}, Version{Value: versions[0].Value[:0], Tag: versions[0].Tag, User: versions[0].User}
	getResponses.Put(r)
}
