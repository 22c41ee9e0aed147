package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/rpc/node"
)

// DirectScheme, if it is http or https, enables the prototype in which viewers are redirected to a replica's
// node. It is off because a paused node then stalls its viewers (journal/direct-delivery.md).
var DirectScheme, directKey = os.Getenv("PROTOTYPE_DIRECT_SCHEME"), []byte(os.Getenv("PROTOTYPE_DIRECT_KEY"))

const (
	directPortOffset = 50
	// ticketLifetime keeps a takedown within 10 s.
	ticketLifetime = 2 * time.Second
	// A ticket is a signature, the expiry, the object's checksum and size, and a request frame.
	ticketHeaderSize = sha256.Size + 8 + 8 + 4
)

func getDirectAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+directPortOffset))
}

func signTicket(content []byte) []byte {
	signer := hmac.New(sha256.New, directKey)
	signer.Write(content)
	return signer.Sum(nil)
}

// FormatDirectURL returns where a viewer gets an object from the peer's replica.
func (p *Peer) FormatDirectURL(read Read, object manifest.Object) string {
	content := byteOrder.AppendUint64(nil, uint64(time.Now().Add(ticketLifetime).UnixNano()))
	content = byteOrder.AppendUint32(byteOrder.AppendUint64(content, object.Checksum), object.Size)
	content = (&requestFrame{kind: typeReadBlock, id: 1, read: read, isExtended: true}).appendTo(content, time.Now())
	return fmt.Sprintf("%s://%s/%s", DirectScheme, getDirectAddress(p.address), base64.RawURLEncoding.EncodeToString(append(signTicket(content), content...)))
}

func serveDirect(n *node.Node, handler Handler) {
	listener, err := nonblock.Listen(getDirectAddress(n.Address))
	if err != nil {
		panic(err)
	}
	server := n.NewHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { serveTicket(writer, request, handler) }))
	if DirectScheme == "http" {
		_ = server.Serve(listener)
		return
	}
	server.TLSConfig = n.Credentials.NewTLSConfig()
	server.TLSConfig.ClientAuth = tls.NoClientCert
	_ = server.ServeTLS(listener, "", "")
}

func serveTicket(writer http.ResponseWriter, request *http.Request, handler Handler) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	ticket, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(request.URL.Path, "/"))
	if err != nil || len(ticket) < ticketHeaderSize+requestFrameSize || !hmac.Equal(ticket[:sha256.Size], signTicket(ticket[sha256.Size:])) ||
		time.Now().UnixNano() > int64(byteOrder.Uint64(ticket[sha256.Size:])) {
		http.Error(writer, "the ticket is invalid or has expired", http.StatusForbidden)
		return
	}
	checksum, size := byteOrder.Uint64(ticket[sha256.Size+8:]), int(byteOrder.Uint32(ticket[sha256.Size+16:]))
	frame, _ := parseRequestFrame(ticket[ticketHeaderSize:], time.Now()) // It is signed.
	read := &Request{Read: frame.read, completed: make(chan payload, 1)}
	handler.Submit(read)
	block := <-read.completed
	defer block.release()
	if block.getSize() < erasure.BlockHeaderSize+size || erasure.ChecksumObject(block.memory.Bytes()[erasure.BlockHeaderSize:][:size]) != checksum {
		http.Error(writer, "the replica is unavailable", http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Length", strconv.Itoa(size))
	writer.Header().Set("Content-Type", "video/mp4")
	_, _ = writer.Write(block.memory.Bytes()[erasure.BlockHeaderSize:][:size])
}
