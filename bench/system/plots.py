"""Plots the benchmarks' distributions."""

from pathlib import Path

from matplotlib.figure import Figure

from metrics import DEADLINE_MS, Runs, get_latencies, get_latencies_above_path_ms

# Title, label of the horizontal axis, the samples of each curve, and a limit to mark.
Panel = tuple[str, str, dict[str, list[float]], float]


def plot_distributions(panels: list[Panel], image_file: Path) -> None:
    """Draws complementary distribution functions. A sample of infinity is a miss, and raises the whole tail."""
    figure = Figure(figsize=(5.5 * len(panels), 4.2), layout="constrained")
    for axes, (title, unit, curves, limit) in zip(figure.subplots(1, len(panels), squeeze=False)[0], panels):
        for label, samples in curves.items():
            axes.step(sorted(samples), [1 - index / len(samples) for index in range(len(samples))], label=label)
        axes.axvline(limit, color="tab:red", linestyle="--", label=f"{limit} {unit}")
        axes.set(title=title, xlabel=unit, ylabel="share at or above", yscale="log", xlim=0)
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small")
    figure.savefig(image_file)


def plot_latencies(runs: Runs, image_file: Path) -> None:
    origins = {"last required frame": "latency_ms", "first evidence": "first_evidence_latency_ms",
               "inception": "inception_latency_ms"}
    latencies = {f"from {label}": get_latencies(runs, key) for label, key in origins.items()}
    plot_distributions([
        ("Latency to the last necessary breaker", "ms", latencies, DEADLINE_MS),
        ("Latency above the path delay", "ms",
         {f"seed {run.report['seed']}": get_latencies_above_path_ms([run]) for run in runs}, 1),
        ("Last required frame to command sent", "us",
         {f"seed {run.report['seed']}": get_latencies([run], "master_latency_us") for run in runs}, 200),
    ], image_file)


def plot_memory(runs: Runs, image_file: Path) -> None:
    figure = Figure(layout="constrained")
    axes = figure.subplots()
    for run in runs:
        for name, samples in run.memory_samples.items():
            axes.plot(*zip(*samples), label=f"largest {name}")
    axes.set(xlabel="time, s", ylabel="resident set, MB", ylim=0)
    axes.legend()
    figure.savefig(image_file)
