export JOBS := $(shell tools/get_job_count.sh)

.PHONY: all setup setup-development build-tests demo test lint sanitize fuzz bench package clean

all: build/build.ninja
	cmake --build build --parallel $(JOBS) --target programs

setup:
	tools/install_packages.sh tools/packages.txt

setup-development:
	tools/install_packages.sh tools/packages.txt tools/development_packages.txt

build/build.ninja: | setup
	cmake -S . -B build -G Ninja -DBUILD_TESTING=OFF

build-tests: setup-development
	cmake -S . -B build -G Ninja -DBUILD_TESTING=ON
	cmake --build build --parallel $(JOBS)

demo: all
	build/bin/wabp demo

test: build-tests
	ctest --test-dir build --parallel $(JOBS) --output-on-failure

sanitize: all
lint: setup-development
	tools/lint.sh $(LINT_PATHS)

sanitize fuzz: setup-development
	tools/$@.sh

bench: build-tests
	bench/system/run_benchmarks.py $(BENCH_OPTIONS)

package: all
	cd build && cpack

clean:
	rm -rf build build-*
