package transport

import (
	"bufio"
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
)

const serverVariable = "EBB_BENCHMARK_SERVER"

// TestBenchmarkServer is BenchmarkGet's other process. Like a node, it answers from a loop of its own.
func TestBenchmarkServer(t *testing.T) {
	if os.Getenv(serverVariable) == "" {
		t.Skip("only BenchmarkGet runs this")
	}
	type job struct {
		id   uint64
		done func(*pb.Response)
	}
	var mu sync.Mutex
	var queue []job
	wake := make(chan struct{}, 1)
	go func() {
		value := make([]byte, 256)
		for jobs := []job(nil); ; <-wake {
			mu.Lock()
			jobs, queue = queue, jobs[:0]
			mu.Unlock()
			for _, j := range jobs {
				j.done(valueResponse(j.id, value))
			}
		}
	}()
	_, address := serve(t, plenty, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		mu.Lock()
		queue = append(queue, job{req.Id, done})
		mu.Unlock()
		select {
		case wake <- struct{}{}:
		default:
		}
	}})
	fmt.Println(address)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// BenchmarkGet measures the CPU that each end spends on a get, with the server in a process of two threads.
func BenchmarkGet(b *testing.B) {
	for _, load := range []struct{ callers, pools int }{{1, 1}, {16, 1}, {64, 64}, {256, 4}, {1024, 4}} {
		b.Run(fmt.Sprintf("callers=%d/pools=%d", load.callers, load.pools), func(b *testing.B) {
			address, stop := startServerProcess(b)
			pools := make([]*Pool, load.pools)
			for i := range pools {
				pools[i] = newPool(b)
			}
			var sent atomic.Int64
			var callers sync.WaitGroup
			before := cpuTime()
			b.ResetTimer()
			for i := range load.callers {
				callers.Go(func() {
					req, answer := get(make([]byte, 32)), make(chan *pb.Response, 1)
					done := func(resp *pb.Response) { answer <- resp }
					for sent.Add(1) <= int64(b.N) {
						pools[i%len(pools)].Send(address, req, done)
						if err := (<-answer).Error; err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			callers.Wait()
			b.StopTimer()
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "client-ns/op")
			b.ReportMetric(float64(stop())/float64(b.N), "server-ns/op")
		})
	}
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
						client.send(req, req.SizeVT(), nil, done)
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
