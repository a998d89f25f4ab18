JOBS ?= $(shell nproc)

.PHONY: all setup demo test lint sanitize fuzz bench package clean

all: build/build.ninja
	cmake --build build --parallel $(JOBS) --target programs

setup:
	tools/install_packages.sh

build/build.ninja: | setup
	cmake -S . -B build -G Ninja

demo: all
	build/bin/wabp demo

test: build/build.ninja
	cmake --build build --parallel $(JOBS)
	ctest --test-dir build --parallel $(JOBS) --output-on-failure

lint: build/build.ninja
	JOBS=$(JOBS) tools/lint.sh

sanitize: | setup
	JOBS=$(JOBS) tools/sanitize.sh

fuzz: | setup
	JOBS=$(JOBS) tools/fuzz.sh

bench: build/build.ninja
	cmake --build build --parallel $(JOBS)
	bench/system/run_benchmarks.py $(BENCH_OPTIONS)

package: all
	cd build && cpack

clean:
	rm -rf build build-*
