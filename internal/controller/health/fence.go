package health

import (
	"net/http"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// GetFence returns the fence of the controller's term.
func (f *Fleet) GetFence() cluster.Fence { return f.fence }

// GetClient returns the client with which the fleet calls its nodes.
func (f *Fleet) GetClient() *http.Client { return f.client }
