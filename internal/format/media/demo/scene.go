package demo

import (
	"fmt"
	"math"
)

// The scene shows 12 servers around a player. Every 2 seconds 8 of them send a fragment, while an
// increasing number, up to 4, is down.
const (
	serverCount  = 12
	readCount    = 8
	roundSeconds = 2
	clipSeconds  = gopCount * gopFrames / frameRate
)

var (
	white, slate      = color{240, 244, 255}, color{84, 100, 150}
	teal, amber, rose = color{64, 224, 200}, color{255, 196, 84}, color{250, 90, 110}
	navy              = color{14, 18, 44}

	player                     = point{456, 168}
	progressStart, progressEnd = point{48, 328}, point{592, 328}
)

func locateServer(index int) point {
	sine, cosine := math.Sincos(2 * math.Pi * float64(index) / serverCount)
	return point{player.x + 120*sine, player.y - 120*cosine}
}

func drawBackground(c *canvas) {
	for y := range heightMacroblocks * macroblockSize {
		for x := range width {
			glow := 1 - math.Hypot(float64(x)-player.x, float64(y)-player.y)/460
			c.blendPixel(x, y, navy.blend(color{58, 48, 132}, glow*glow), 1)
		}
	}
	for index := range serverCount {
		c.drawLine(locateServer(index), player, 0.6, slate, 0.5)
		c.drawLine(locateServer(index), locateServer(index), 13, slate, 1)
		c.drawLine(locateServer(index), locateServer(index), 11, navy, 1)
	}
	c.drawLine(player, player, 30, white, 1)
	for step := range 41 {
		c.drawLine(point{player.x - 7, player.y - 11 + 0.55*float64(step)}, point{player.x + 12, player.y}, 1.5, navy, 1)
	}
	c.drawText("vodstore", point{166, 136}, 5, white)
	c.drawLine(point{48, 176}, point{284, 176}, 1, teal, 1)
	c.drawLine(progressStart, progressEnd, 2, slate, 1)
}

func drawScene(c *canvas, seconds float64) {
	round := int(seconds) / roundSeconds
	downCount := min(int(seconds)/4, serverCount-readCount)
	sentCount := 0
	for step := range serverCount {
		// 5 is coprime with 12, so the order visits every server.
		rank := (step + 7*round) % serverCount
		server := locateServer(5 * rank % serverCount)
		if rank < downCount {
			c.drawLine(point{server.x - 4, server.y - 4}, point{server.x + 4, server.y + 4}, 1.6, rose, 1)
			c.drawLine(point{server.x - 4, server.y + 4}, point{server.x + 4, server.y - 4}, 1.6, rose, 1)
			continue
		}
		if sentCount == readCount {
			c.drawLine(server, server, 4, slate, 1)
			continue
		}
		paint := teal
		if 5*rank%serverCount >= readCount { // a parity fragment
			paint = amber
		}
		c.drawLine(server, server, 7, paint, 1)
		progress := (seconds - float64(round*roundSeconds) - 0.14*float64(sentCount)) / 0.95
		if sentCount++; progress > 0 && progress < 1 {
			eased := 0.8 * progress * progress * (3 - 2*progress)
			position := server.interpolate(player, eased)
			c.drawLine(position, position, 4.5, paint, min(1, 6*(1-progress)))
		}
	}
	c.drawText(fmt.Sprintf("0:%02d", int(seconds)), point{166, 212}, 3, teal)
	head := progressStart.interpolate(progressEnd, seconds/clipSeconds)
	c.drawLine(progressStart, head, 2, teal, 1)
	c.drawLine(head, head, 5, white, 1)
}
