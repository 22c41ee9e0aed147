package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	warmup = time.Second
	// openLoopRate is 400 viewers' requests per second.
	openLoopRate                       = 100
	largeConnections, smallConnections = 32, 64
)

var errIncorrect = errors.New("incorrect bytes")

// runConcurrently calls task for each index below count, on workerCount goroutines.
func runConcurrently(count, workerCount int, task func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index := range count {
		group.Go(func() error { return task(index) })
	}
	return group.Wait()
}

// putObjects stores the large and the small objects with the function put, which returns each one's URL.
func putObjects(put func(name string, data content) (string, error)) (large, small []object, err error) {
	objects := make([]object, largeCount+smallCount)
	return objects[:largeCount], objects[largeCount:], runConcurrently(len(objects), 16, func(index int) (err error) {
		size := smallBytes
		if index < largeCount {
			size = largeBytes
		}
		objects[index].expected = generateContent(1, size)
		objects[index].url, err = put(fmt.Sprintf("%d-%d", size, index), objects[index].expected)
		return err
	})
}

// runClosedLoop returns the number of responses. Each connection has its own objects, so no server
// can answer two requests with one read.
func runClosedLoop(ctx context.Context, objects []object, connectionCount int, duration time.Duration) (int64, error) {
	var responseCount atomic.Int64
	endsAt, share := time.Now().Add(duration), len(objects)/connectionCount
	err := runConcurrently(connectionCount, connectionCount, func(connection int) error {
		for ; time.Now().Before(endsAt); responseCount.Add(1) {
			if err := objects[connection*share+rand.N(share)].verify(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return responseCount.Load(), err
}

// measureClosedLoop returns the CPU seconds of one response and the responses per second.
func (h *harness) measureClosedLoop(ctx context.Context, objects []object, connectionCount int) (cost, rate float64, err error) {
	responseCount, err := runClosedLoop(ctx, objects, connectionCount, warmup)
	if err != nil {
		return 0, 0, err
	}
	cpuSeconds, wallSeconds, err := measureCPU(func() (err error) {
		responseCount, err = runClosedLoop(ctx, objects, connectionCount, h.Duration)
		return err
	})
	return cpuSeconds / float64(responseCount), float64(responseCount) / wallSeconds, err
}

func (h *harness) measureLarge(ctx context.Context, system, condition string, objects []object) error {
	cost, rate, err := h.measureClosedLoop(ctx, objects, largeConnections)
	if err == nil {
		h.add(system, condition+": CPU s/GB, MB/s", "%.2f %.0f", cost*1e9/largeBytes, rate*largeBytes/1e6)
	}
	return err
}

// measureHealthy reads every object once, which also fills the page cache, and then measures.
func (h *harness) measureHealthy(ctx context.Context, system string, large, small []object) error {
	all := slices.Concat(large, small)
	if err := runConcurrently(len(all), largeConnections, func(index int) error { return all[index].verify(ctx) }); err != nil {
		return err
	}
	syscall.Sync()
	if err := h.measureLarge(ctx, system, "2.5 MB", large); err != nil {
		return err
	}
	cost, rate, err := h.measureClosedLoop(ctx, small, smallConnections)
	if err == nil {
		h.add(system, "16 KiB: CPU ms/GET, GET/s", "%.3f %.0f", cost*1e3, rate)
	}
	return err
}

// measurePause sends Poisson arrivals while one process is stopped. Latency counts from the
// scheduled arrival.
func (h *harness) measurePause(ctx context.Context, system string, objects []object, pid int) error {
	if h.Pause == 0 {
		return nil
	}
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	var latencies []time.Duration
	var failures []error
	for arrival, endsAt := time.Now(), time.Now().Add(h.Pause); arrival.Before(endsAt); arrival = arrival.Add(time.Duration(rand.ExpFloat64() / openLoopRate * 1e9)) {
		time.Sleep(time.Until(arrival))
		scheduledAt := arrival
		requests.Go(func() {
			err := objects[rand.N(len(objects))].verify(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			if latencies = append(latencies, time.Since(scheduledAt)); err != nil {
				failures = append(failures, err)
			}
		})
	}
	err := syscall.Kill(pid, syscall.SIGCONT)
	requests.Wait()
	if failure := errors.Join(failures...); errors.Is(failure, errIncorrect) {
		return failure
	}
	slices.Sort(latencies)
	h.add(system, "1 paused: p99 ms, errors", "%d %d", latencies[len(latencies)*99/100].Milliseconds(), len(failures))
	return err
}

// measureKilled kills the processes and measures after the servers have noticed.
func (h *harness) measureKilled(ctx context.Context, system string, objects []object, pids []int) error {
	for _, pid := range pids {
		if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
			return err
		}
	}
	time.Sleep(warmup)
	return h.measureLarge(ctx, system, fmt.Sprintf("%d killed", len(pids)), objects)
}
