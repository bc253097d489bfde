// Inside runs in the guest. It is a client whose clocks stop with the node's, and it makes the host's
// nodes appear on the guest's loopback, so that every node has one address on both sides.
//
//	inside PORT NODE PEER...
//
// It answers each HTTP request on PORT with the value of the key "k", which it reads through NODE.
package main

import (
	"io"
	"log"
	"net"
	"net/http"
	"os"

	"github.com/ebbkv/ebb/client"
)

// host is the host's loopback, as QEMU's user networking shows it.
const host = "10.0.2.2"

func main() {
	for _, peer := range os.Args[3:] {
		go relay(peer)
	}
	c, err := client.Open(client.Options{Endpoints: os.Args[2:3]})
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.ListenAndServe(":"+os.Args[1], http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, err := c.Get(r.Context(), []byte("k"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write(v.Value) // the test notices a lost answer
	})))
}

func relay(address string) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		log.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(address) // it has just been listened on
	for {
		near, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go func() {
			defer near.Close()
			far, err := net.Dial("tcp", net.JoinHostPort(host, port))
			if err != nil {
				return
			}
			go func() {
				defer far.Close()
				_, _ = io.Copy(far, near) // either end may break the connection
			}()
			_, _ = io.Copy(near, far)
		}()
	}
}
