package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// nginxProxyConfig is nginx proxying nginx, with vodstore's TLS version and cipher on both hops.
const nginxProxyConfig = `daemon off; user root root; worker_processes %[1]d; pid nginx.pid; error_log stderr;
events { worker_connections 4096; }
http {
  access_log off; keepalive_requests 1000000; output_buffers 2 256k;
  client_body_temp_path temporary; proxy_temp_path temporary; fastcgi_temp_path temporary; uwsgi_temp_path temporary; scgi_temp_path temporary;
  ssl_certificate %[2]s; ssl_certificate_key %[3]s; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  ssl_buffer_size 256k; http2_chunk_size 16k;
  upstream origin { server 127.0.0.1:9100; keepalive 256; keepalive_requests 1000000; }
  server { listen 127.0.0.1:9100 ssl reuseport; root files; }
  server {
    listen 127.0.0.1:9101 ssl http2 reuseport;
    location / {
      proxy_pass https://origin; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_ssl_protocols TLSv1.3;
      proxy_buffering off; proxy_buffer_size 256k; proxy_buffers 4 256k;
    }
  }
}`

func (h *harness) measureNginxProxy(ctx context.Context, loaded *credentials.Credentials, sets []segmentSet) error {
	if err := os.Mkdir(filepath.Join(h.directory, "files"), 0o700); err != nil {
		return err
	}
	for setIndex, set := range sets {
		sets[setIndex].streams = nil
		for index := range set.objects {
			segment := &set.objects[index]
			segment.url = fmt.Sprintf("/%d-%d", set.segmentBytes, index)
			if err := os.WriteFile(filepath.Join(h.directory, "files", segment.url), segment.expected[0], 0o600); err != nil {
				return err
			}
		}
	}
	syscall.Sync()
	config := fmt.Appendf(nil, nginxProxyConfig, h.ServerCores, loaded.Path(credentials.CertificateFile), loaded.Path(credentials.KeyFile))
	if err := os.WriteFile(filepath.Join(h.directory, "nginx.conf"), config, 0o600); err != nil {
		return err
	}
	master, err := h.startProcess("nginx", "-e", "stderr", "-p", h.directory, "-c", "nginx.conf")
	if err != nil {
		return err
	}
	defer stopProcess(master, syscall.SIGTERM)
	const origin = "https://127.0.0.1:9101"
	for _, viewers := range listEncryptedAudiences(loaded) {
		if err := waitUntilSuccess(ctx, func() error {
			_, err := playInOrder(ctx, origin, viewers, sets[1], warmup)
			return err
		}); err != nil {
			return err
		}
		if err := h.measureSets(ctx, "nginx proxy", origin, viewers, sets, func(context.Context) (float64, error) { return 0, nil }); err != nil {
			return err
		}
	}
	return nil
}
