package adminapi

import (
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	maxInjectedChannels       = 1024
	maxInjectedMilliseconds   = 600_000
	maxInjectedOpenOperations = 16
	maxInjectedBurstSeconds   = 86_400
)

func (s *Server) PutInjection(writer http.ResponseWriter, request *http.Request) error {
	var injection cluster.Injection
	if err := httpio.ReadJSON(writer, request, &injection); err != nil {
		return err
	}
	service.SetStoredBody(request.Context(), injection)
	err := s.updateStorageNode(request, func(registered *cluster.Node) error {
		if !registered.AllowInjection {
			return api.NewProblem(http.StatusForbidden, "storage node %q was started without --allow-injection", registered.Name)
		}
		registered.Injection = injection
		return validateInjection(injection)
	})
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, injection)
}

func validateInjection(injection cluster.Injection) error {
	for name, rate := range map[string]float64{
		"bytes_per_second": injection.BytesPerSecond, "flash_bytes_per_second": injection.FlashBytesPerSecond,
		"limit_operations_per_second": injection.LimitOperationsPerSecond, "limit_bytes_per_second": injection.LimitBytesPerSecond,
	} {
		if rate != 0 && rate < 1 {
			return api.NewProblem(http.StatusBadRequest, "%s is %g, expected 0 or at least 1", name, rate)
		}
	}
	for _, field := range []struct {
		name         string
		value, limit float64
	}{
		{"channels", float64(injection.Channels), maxInjectedChannels},
		{"shift_ms", injection.ShiftMS, maxInjectedMilliseconds},
		{"exp_mean_ms", injection.ExpMeanMS, maxInjectedMilliseconds},
		{"hiccup_probability", injection.HiccupProbability, 1},
		{"hiccup_ms", injection.HiccupMS, maxInjectedMilliseconds},
		{"hiccup_period_ms", injection.HiccupPeriodMS, maxInjectedMilliseconds},
		{"open_operations", float64(injection.OpenOperations), maxInjectedOpenOperations},
		{"metadata_byte_scale", injection.MetadataByteScale, 1},
		{"inner_rate_ratio", injection.InnerRateRatio, 1},
		{"burst_seconds", injection.BurstSeconds, maxInjectedBurstSeconds},
		{"flash_shift_ms", injection.FlashShiftMS, maxInjectedMilliseconds},
		{"seek_ms", injection.SeekMS, injection.ShiftMS + injection.ExpMeanMS},
	} {
		if field.value < 0 || field.value > field.limit {
			return api.NewProblem(http.StatusBadRequest, "%s is %g, expected 0 to %g", field.name, field.value, field.limit)
		}
	}
	return nil
}
