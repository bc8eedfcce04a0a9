package main

import (
	"fmt"
	"math"
	"strings"
)

const (
	timelineLeft, timelineTop, timelineWidth = 80.0, 90.0, 820.0
	panelHeight, panelHeadingHeight          = 120.0, 32.0
	legendEntryWidth                         = 110.0
	tickSeconds                              = 60
)

// A panel plots columns on one logarithmic axis, which starts at 10 to the power minExponent.
type panel struct {
	title       string
	minExponent float64
	series      []series
}

type series struct{ column, colour string }

var panels = []panel{
	{"Certificates a second", 0, []series{{"certificates", blue}}},
	{"Request latency, p99 by second of request (ms)", 1, []series{{"request_p99_ms", blue}}},
	{"DNS queries a second", 0, []series{{"answered", blue}, {"refused", vermilion}, {"unanswered", orange}, {"wrong", black}}},
}

// drawTimeline draws a table with one row for each second.
func drawTimeline(t *table) (*canvas, error) {
	bottom := timelineTop + float64(len(panels))*(panelHeadingHeight+panelHeight)
	c := &canvas{width: timelineLeft + timelineWidth + 60, height: bottom + 45}
	secondWidth, phases := timelineWidth/float64(len(t.rows)), t.getStrings("phase")
	for i, run := range findRuns(phases) {
		x, width := timelineLeft+float64(run[0])*secondWidth, float64(run[1]-run[0])*secondWidth
		if i%2 == 0 {
			c.drawRectangle(x, timelineTop, width, bottom-timelineTop, bandGrey)
		}
		c.drawSlantedText(x+width/2, timelineTop-5, phases[run[0]])
	}
	for i, p := range panels {
		p.draw(c, t, timelineTop+float64(i+1)*(panelHeadingHeight+panelHeight), secondWidth)
	}
	for second := 0; second <= len(t.rows); second += tickSeconds {
		x := timelineLeft + float64(second)*secondWidth
		c.drawLine(x, bottom, x, bottom+4, grey)
		c.drawText(x, bottom+18, "middle", black, formatNumber(float64(second)))
	}
	c.drawText(timelineLeft+timelineWidth/2, bottom+36, "middle", black, "seconds of the schedule")
	return c, t.err
}

func (p panel) draw(c *canvas, t *table, bottom, secondWidth float64) {
	columns := make([][]float64, len(p.series))
	for i, s := range p.series {
		columns[i] = t.getNumbers(s.column)
	}
	decadeCount := max(1, math.Ceil(math.Log10(findMax(columns...)))-p.minExponent)
	computeY := func(value float64) float64 {
		return bottom - max(0, math.Log10(value)-p.minExponent)/decadeCount*panelHeight
	}
	c.drawTitle(timelineLeft+4, bottom-panelHeight-8, p.title)
	for decade := range int(decadeCount) + 1 {
		value := math.Pow(10, p.minExponent+float64(decade))
		c.drawLine(timelineLeft, computeY(value), timelineLeft+timelineWidth, computeY(value), lightGrey)
		c.drawText(timelineLeft-6, computeY(value)+4, "end", black, formatNumber(value))
	}
	for i, s := range p.series {
		// Each second is a horizontal step, so that an isolated one is visible. Zero is a gap.
		var path strings.Builder
		for second, value := range columns[i] {
			if command := "M"; value > 0 {
				if second > 0 && columns[i][second-1] > 0 {
					command = "L"
				}
				fmt.Fprintf(&path, "%s%.1f %.1fh%.1f", command, timelineLeft+float64(second)*secondWidth, computeY(value), secondWidth)
			}
		}
		c.drawPath(path.String(), s.colour, 1.5)
		if len(p.series) > 1 {
			x, y := timelineLeft+timelineWidth-float64(len(p.series)-i)*legendEntryWidth, bottom-panelHeight-8
			c.drawRectangle(x, y-6, 14, 3, s.colour)
			c.drawText(x+18, y, "start", black, s.column)
		}
	}
}
