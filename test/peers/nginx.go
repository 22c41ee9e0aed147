package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

const nginxConfig = `daemon off; user root root; worker_processes %d; pid nginx.pid; error_log stderr;
events { worker_connections 4096; }
http {
  access_log off; sendfile on; tcp_nopush on; keepalive_requests 1000000;
  client_body_temp_path temporary; proxy_temp_path temporary; fastcgi_temp_path temporary; uwsgi_temp_path temporary; scgi_temp_path temporary;
  server { listen 127.0.0.1:9100 reuseport; root .; }
}`

// measureNginx gives the cost of serving files from the page cache with no coding.
func (h *harness) measureNginx(ctx context.Context) error {
	put := func(name string, data content) (string, error) {
		return "http://127.0.0.1:9100/" + name, os.WriteFile(filepath.Join(h.directory, name), data[0], 0o600)
	}
	configURL, err := put("nginx.conf", content{fmt.Appendf(nil, nginxConfig, h.ServerCores)})
	if err != nil {
		return err
	}
	large, small, err := putObjects(put)
	if err != nil {
		return err
	}
	master, err := h.startProcess("nginx", "-e", "stderr", "-p", h.directory, "-c", "nginx.conf")
	if err != nil {
		return err
	}
	defer stopProcess(master, syscall.SIGTERM)
	if err := waitUntilServing(ctx, configURL); err != nil {
		return err
	}
	return h.measureHealthy(ctx, "nginx", large, small)
}
