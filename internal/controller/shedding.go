package controller

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/sovira/vodstore/api"
)

func (l *leader) getSheddingStatus() api.SheddingStatus {
	status := l.planning.planner.GetStatistics().Shedding
	return api.SheddingStatus{
		DefersFilling: status.DefersFilling, MaxBitrate: status.MaxBitrate,
		AdaptiveShare: status.AdaptiveShare, SheddableShare: status.SheddableShare, Reserve: status.Reserve,
	}
}

func (l *leader) sendSheddingGauges(send func(name, help string, value float64, labels prometheus.Labels)) {
	status := l.getSheddingStatus()
	send("defers_filling", "1 while players are kept from extending long buffers.", convertToGauge(status.DefersFilling), nil)
	send("shedding_max_bitrate", "Limit to which adaptive players are lowered, in bit/s; 0 without one.", status.MaxBitrate, nil)
	send("adaptive_player_ratio", "Fraction of the ladders' players that are proven to follow a limit.", status.AdaptiveShare, nil)
	send("sheddable_load_ratio", "Fraction of the disk time that the lowest rungs would save.", status.SheddableShare, nil)
	send("admission_reserve_ratio", "Fraction of its limit that admission keeps free.", status.Reserve, nil)
}
