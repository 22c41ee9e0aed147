package testcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// NginxScriptModule is where Debian installs njs.
const NginxScriptModule = "/usr/lib/nginx/modules/ngx_http_js_module.so"

// installScripts returns the directive that loads the module.
func (c *Cluster) installScripts(t *testing.T, directory string) string {
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(GetModuleDirectory(), "deploy/nginx"))))
	path := filepath.Join(directory, "vodstore/token.conf")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "/etc/nginx/vodstore", c.CredentialsDirectory)), 0o600))
	return "load_module " + NginxScriptModule + ";"
}

// StartProxy runs nginx in front of the first gateway and otherGateways, with deploy/nginx/vodstore.conf. It changes
// only addresses and paths.
func (c *Cluster) StartProxy(t *testing.T, otherGateways ...string) (origin string) {
	return c.StartProxyFor(t, append([]string{c.Gateways[0]}, otherGateways...)...)
}

// StartProxyFor is StartProxy with only the given gateways.
func (c *Cluster) StartProxyFor(t *testing.T, gateways ...string) (origin string) {
	return c.startNginx(t, gateways)
}

// StartProxyWithTokenCheck is StartProxy with the optional check of tokens at the edge.
func (c *Cluster) StartProxyWithTokenCheck(t *testing.T) (origin string) {
	return c.startNginx(t, c.Gateways[:1], "# include ", "include ")
}

// StartProxyForHTTPS is StartProxyFor with the steps of docs/access.md for a gateway that has a certificate.
func (c *Cluster) StartProxyForHTTPS(t *testing.T, address, certificateName, authorityPath string) (origin string) {
	return c.startNginx(t, []string{address}, "#https ", "", "http://vodstore_", "https://vodstore_", "video.example.com", certificateName, "/etc/ssl/certs/ca-certificates.crt", authorityPath)
}

// startNginx edits the configuration with replacements, which are pairs of old and new text.
func (c *Cluster) startNginx(t *testing.T, gateways []string, replacements ...string) (origin string) {
	nginx := RequireProgram(t, "nginx")
	if _, err := os.Stat(NginxScriptModule); err != nil && os.Getenv("CI") != "true" {
		t.Skip("libnginx-mod-http-js is not installed")
	}
	directory, address := t.TempDir(), fmt.Sprint("127.0.0.1:", ReservePorts(t))
	example, err := os.ReadFile(filepath.Join(GetModuleDirectory(), "deploy/nginx/vodstore.conf"))
	require.NoError(t, err)
	const exampleGateway = "127.0.0.1:8080"
	site := regexp.MustCompile(".*"+exampleGateway+".*\n").ReplaceAllStringFunc(string(example), func(line string) (lines string) {
		for _, gateway := range gateways {
			lines += strings.Replace(line, exampleGateway, strings.TrimPrefix(gateway, "http://"), 1)
		}
		return lines
	})
	site = strings.NewReplacer(append(replacements, "listen 8000", "listen "+address, "/var/cache/nginx-vodstore", "cache")...).Replace(site)
	currentUser, err := user.Current()
	require.NoError(t, err)
	configuration := c.installScripts(t, directory) + "daemon off; error_log stderr; pid nginx.pid; user " + currentUser.Username + "; events {} http { access_log off;\n"
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		configuration += module + "_temp_path " + module + ";\n"
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration+site+"}\n"), 0o600))

	command := exec.Command(nginx, "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())) })
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	}, time.Minute, 50*time.Millisecond, "nginx does not listen on %s", address)
	return "http://" + address
}
