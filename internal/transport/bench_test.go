package transport

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

const serverVariable = "EBB_BENCHMARK_SERVER"

// TestBenchmarkServer is BenchmarkGet's other process. It answers with as many bytes as a request's time says.
//
//ci:tool only that benchmark runs it
func TestBenchmarkServer(t *testing.T) {
	if os.Getenv(serverVariable) == "" {
		t.Skip("only BenchmarkGet runs this")
	}
	value := make([]byte, 1<<20)
	_, address := serve(t, plenty, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		if page := req.GetPage(); page != nil {
			done(&pb.Response{Id: req.Id, Result: &pb.Response_Page{Page: &pb.PageResult{Rows: value[:page.At]}}})
		} else {
			done(valueResponse(req.Id, value[:req.GetGet().At]))
		}
	}})
	fmt.Println(address)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// BenchmarkGet measures the CPU that each end spends on a call, with the server in a process of two threads.
func BenchmarkGet(b *testing.B) {
	small := &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{make([]byte, 32)}, At: 256}}}
	page := &pb.Request{Op: &pb.Request_Page{Page: &pb.Page{At: 1 << 20, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}}}}
	for _, load := range []struct {
		name           string
		req            *pb.Request
		callers, pools int
	}{
		{"small", small, 1, 1}, {"small", small, 16, 1}, {"small", small, 64, 64}, {"small", small, 256, 4}, {"small", small, 1024, 4},
		{"page", page, 1, 1}, {"page", page, 4, 1}, {"upload", get(make([]byte, 1<<20)), 4, 1},
	} {
		for _, secure := range []*tls.Config{nil, testTLS(b)} {
			b.Run(fmt.Sprintf("%s/callers=%d/pools=%d/tls=%t", load.name, load.callers, load.pools, secure != nil), func(b *testing.B) {
				pools := make([]*Pool, load.pools)
				for i := range pools {
					pools[i] = poolWith(b, secure)
				}
				benchmarkCalls(b, pools, load.callers, load.req)
			})
		}
	}
}

func benchmarkCalls(b *testing.B, pools []*Pool, count int, req *pb.Request) {
	address, stop := startServerProcess(b)
	var sent atomic.Int64
	var callers sync.WaitGroup
	before := cpuTime()
	b.ResetTimer()
	for i := range count {
		callers.Go(func() {
			answer := make(chan *pb.Response, 1)
			done := func(resp *pb.Response) { answer <- resp }
			for sent.Add(1) <= int64(b.N) {
				pools[i%len(pools)].Send(address, req, done)
				resp := <-answer
				if rows.Recycle(resp.GetPage().GetRows()); resp.Error != nil {
					b.Error(resp.Error)
					return
				}
			}
		})
	}
	callers.Wait()
	b.StopTimer()
	b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "client-ns/op")
	b.ReportMetric(float64(stop())/float64(b.N), "server-ns/op")
}

// BenchmarkProtocol measures both ends' work on a get without any socket, in reads of so many requests.
func BenchmarkProtocol(b *testing.B) {
	for _, secure := range []bool{false, true} {
		for _, batch := range []int{1, 32} {
			b.Run(fmt.Sprintf("tls=%t/batch=%d", secure, batch), func(b *testing.B) {
				value, req := make([]byte, 256), get(make([]byte, 32))
				req.Node, req.Cluster, req.Clock, req.TimeoutMs = 1, 1<<60, 1<<50, 3000
				client := newPeer(NewPool(Config{}), "bench")
				client.watched = true
				server := newSession(NewMemory(plenty), Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
					done(valueResponse(req.Id, value))
				}}, false).conn
				if secure {
					client.conn.secure, server.secure = securePair(b)
				}
				var buf []byte
				var serving time.Duration
				answers := 0
				done := func(*pb.Response) { answers++ }
				b.ReportAllocs()
				for b.ResetTimer(); answers < b.N; {
					for range batch {
						_, _ = client.send(req, req.SizeVT(), nil, done)
					}
					buf = client.conn.Output(buf[:0])
					began := now()
					err := server.Receive(buf)
					buf = server.Output(buf[:0])
					if serving += now() - began; err != nil || client.conn.Receive(buf) != nil {
						b.Fatal("the connection failed")
					}
				}
				b.ReportMetric(float64(serving)/float64(answers), "server-ns/op")
			})
		}
	}
}

// startServerProcess returns its address, and a function that ends it and returns its CPU time.
func startServerProcess(b *testing.B) (string, func() time.Duration) {
	cmd := exec.Command(os.Args[0], "-test.run=^TestBenchmarkServer$")
	cmd.Env = append(os.Environ(), serverVariable+"=1", "GOMAXPROCS=2", "GOGC=2000")
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		b.Fatal(err)
	}
	lines := bufio.NewScanner(out)
	lines.Scan()
	return lines.Text(), func() time.Duration {
		in.Close()
		if err := cmd.Wait(); err != nil {
			b.Fatal(err)
		}
		return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
