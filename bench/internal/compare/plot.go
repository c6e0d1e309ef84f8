package compare

import (
	"fmt"
	"math"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// writePlot draws p99 acquire latency against throughput on logarithmic axes.
func writePlot(runs []Run, path string) error {
	plot.DefaultFont.Variant = "Sans"
	figure := plot.New()
	figure.X.Label.Text, figure.Y.Label.Text = "acquires and releases per second", "p99 acquire latency (ms)"
	figure.Legend.Top, figure.Legend.Left, figure.Legend.Padding = true, true, 2
	// The ranges grow to include every point.
	figure.X.Min, figure.X.Max, figure.Y.Min, figure.Y.Max = 1e3, 1e6, 1, 1000
	for _, axis := range []*plot.Axis{&figure.X, &figure.Y} {
		axis.Scale, axis.Tick.Marker = plot.LogScale{}, plot.TickerFunc(listTicks)
	}
	limit := plotter.NewFunction(func(float64) float64 { return sparseLatencyLimit })
	limit.Dashes = plotutil.Dashes(1)
	grid := plotter.NewGrid()
	grid.Vertical.Width, grid.Horizontal.Width = 0.1, 0.1
	figure.Add(grid, limit)
	for systemIndex, system := range systems {
		for _, series := range []struct {
			measurement, label string
			shape              draw.GlyphDrawer
		}{{sparseName, "sparse, open loop", draw.CircleGlyph{}}, {throughputName, "pipelined, closed loop", draw.SquareGlyph{}}} {
			points := collectPoints(runs, system.name, series.measurement)
			if len(points) == 0 {
				continue
			}
			scatter, err := plotter.NewScatter(points)
			if err != nil {
				return err
			}
			scatter.GlyphStyle = draw.GlyphStyle{Color: plotutil.DarkColors[systemIndex], Radius: 3, Shape: series.shape}
			figure.Add(scatter)
			figure.Legend.Add(system.name+": "+series.label, scatter)
		}
	}
	figure.X.Max *= 1.2
	return figure.Save(8*vg.Inch, 5*vg.Inch, path)
}

func collectPoints(runs []Run, system, measurement string) (points plotter.XYs) {
	for _, run := range runs {
		for _, point := range run.Points {
			if run.System == system && run.Measurement == measurement && point.Rate > 0 && point.Latency.P99 > 0 {
				points = append(points, plotter.XY{X: point.Rate, Y: point.Latency.P99})
			}
		}
	}
	return points
}

// listTicks labels 1, 2 and 5 times each power of ten.
func listTicks(minimum, maximum float64) (ticks []plot.Tick) {
	for power := math.Pow(10, math.Floor(math.Log10(minimum))); power <= maximum; power *= 10 {
		for _, value := range []float64{power, 2 * power, 5 * power} {
			label := fmt.Sprintf("%.3g", value)
			switch {
			case value < minimum || value > maximum:
				continue
			case value >= 1e6:
				label = fmt.Sprintf("%gM", value/1e6)
			case value >= 1e3:
				label = fmt.Sprintf("%gk", value/1e3)
			}
			ticks = append(ticks, plot.Tick{Value: value, Label: label})
		}
	}
	return ticks
}
