package auth

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAnAddNeedsTheRightsToReadAndToWrite(t *testing.T) {
	c, add := newCluster(t), []*pb.Write{{Kind: pb.Write_ADD, Key: []byte("a/1"), Amount: 1}}
	for _, rights := range [][]pb.Grant_Right{{read}, {write}, {read, write}} {
		for _, txn := range []*pb.Txn{{Then: add}, {Otherwise: add}} {
			if err := c.as(record("u", "a/", rights...))(request(txn)).Error; (err == nil) != (len(rights) == 2) {
				t.Errorf("with %v, %v got %v", rights, txn, err)
			}
		}
	}
}

func TestAWriterCannotChooseItsUser(t *testing.T) {
	txn := &pb.Txn{Then: []*pb.Write{{Key: []byte("a/1")}}, User: "boss"}
	if err := newCluster(t).as(record("u", "a/", write))(request(txn)).Error; err != nil || txn.User != "u" {
		t.Errorf("the node got %v: %v", txn, err)
	}
}
