package adminapi

import (
	"context"
	"net/http"
	"path"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// diskDrainFormatLevel is that from which a node knows cluster.Node.DrainingDisk, and keeps it when it edits a registration.
const diskDrainFormatLevel = 5

// DrainDisk makes a storage node move the content of one data directory to its others.
func (s *Server) DrainDisk(writer http.ResponseWriter, request *http.Request) error {
	ctx, diskPath := request.Context(), request.URL.Query().Get("path")
	if !path.IsAbs(diskPath) {
		return api.NewProblem(http.StatusBadRequest, "path is %.200q, expected the absolute path of a data directory", diskPath)
	}
	nodes, err := s.Catalog.ListNodes(ctx)
	if err != nil {
		return err
	} else if cluster.GetLowestFormatLevel(nodes) < diskDrainFormatLevel {
		return api.NewProblem(http.StatusConflict, "a disk can be drained only once all nodes are upgraded")
	}
	diskPath = path.Clean(diskPath)
	err = s.updateStorageNode(request, func(registered *cluster.Node) error {
		if registered.DrainingDisk == diskPath {
			return nil
		} else if registered.DrainingDisk != "" {
			return api.NewProblem(http.StatusConflict, "%s drains one disk at a time: undrain %s first", registered.Name, registered.DrainingDisk)
		}
		disks, err := s.listDisks(ctx, *registered)
		if err != nil {
			return err
		}
		registered.DrainingDisk = diskPath
		return checkDiskDrain(registered.Name, diskPath, disks)
	})
	if err == nil {
		writer.WriteHeader(http.StatusAccepted)
	}
	return err
}

func (s *Server) listDisks(ctx context.Context, registered cluster.Node) ([]control.DiskStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	status, err := control.PollStorage.Call(ctx, s.Node.Client, registered.Address, &control.StoragePoll{Node: registered})
	if err != nil {
		return nil, api.NewProblem(http.StatusConflict, "%s must be up to drain a disk, but does not answer: %v", registered.Name, err)
	}
	return status.Disks, nil
}

func checkDiskDrain(name, diskPath string, disks []control.DiskStatus) error {
	var paths []string
	var freeBytes int64
	for _, disk := range disks {
		if paths = append(paths, disk.Path); disk.Path != diskPath && disk.State == api.DiskHealthy {
			freeBytes += disk.FreeBytes
		}
	}
	switch index := slices.Index(paths, diskPath); {
	case index < 0:
		return api.NewProblem(http.StatusNotFound, "%s has no data directory %.200q, only %q", name, diskPath, paths)
	case disks[index].State.IsUnavailable():
		return api.NewProblem(http.StatusConflict, "disk %s of %s is %s, so repair rebuilds its copies", diskPath, name, disks[index].State)
	case disks[index].StoredBytes >= freeBytes:
		return api.NewProblem(http.StatusConflict, "disk %s of %s holds %d bytes, but its other disks have room for %d: drain the whole node instead",
			diskPath, name, disks[index].StoredBytes, freeBytes)
	}
	return nil
}

// UndrainDisk lets the data directory in the parameter path accept copies again.
func (s *Server) UndrainDisk(writer http.ResponseWriter, request *http.Request) error {
	diskPath := request.URL.Query().Get("path")
	err := s.updateStorageNode(request, func(registered *cluster.Node) error {
		if registered.DrainingDisk != "" && registered.DrainingDisk != path.Clean(diskPath) {
			return api.NewProblem(http.StatusConflict, "the draining disk of %s is %s, not %.200q", registered.Name, registered.DrainingDisk, diskPath)
		}
		registered.DrainingDisk = ""
		return nil
	})
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}
