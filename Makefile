JOBS ?= $(shell nproc)
BUILD_DIRECTORY ?= build
export JOBS

CTEST = ctest --parallel $(JOBS) --output-on-failure --timeout 1800
SANITIZERS_asan = address,undefined
SANITIZERS_tsan = thread
# GCC 12's sanitizers cannot map their shadow memory under recent kernels' address randomization.
WITH_SANITIZERS = UBSAN_OPTIONS=print_stacktrace=1 TSAN_OPTIONS=halt_on_error=1 \
                  setarch --addr-no-randomize

.PHONY: build demo lint test unit-test cluster-test sanitizer-test package format clean \
        fuzz-test scale-test test-packages test-build \
        $(foreach name,asan tsan,$(name)-build $(name)-unit-test $(name)-cluster-test)

build:
	@scripts/install_packages scripts/packages.txt
	@scripts/build $(BUILD_DIRECTORY) '' kintsugi

demo: build
	$(BUILD_DIRECTORY)/kintsugi demo

# The process tests have the machine to themselves, since a starved node looks like a failed one.
# They also get the disk space of the other tests' executables, which link again in seconds.
test:
	$(MAKE) --jobs --output-sync unit-test lint asan-unit-test tsan-unit-test fuzz-test
	rm -f $(foreach directory,$(BUILD_DIRECTORY) build-asan build-tsan,$(directory)/*_test)
	$(MAKE) cluster-test scale-test asan-cluster-test tsan-cluster-test

test-packages:
	@scripts/install_packages scripts/packages.txt scripts/test_packages.txt

test-build: test-packages
	scripts/build $(BUILD_DIRECTORY) '' all

unit-test: test-build
	$(CTEST) --test-dir $(BUILD_DIRECTORY)

cluster-test: test-packages build
	scripts/run_pytest $(BUILD_DIRECTORY)/kintsugi -m 'not scale' $(PYTEST_ARGUMENTS)

scale-test: test-packages build
	scripts/run_pytest $(BUILD_DIRECTORY)/kintsugi -m scale --cores-per-process=8

lint: test-build
	scripts/lint $(BUILD_DIRECTORY)

sanitizer-test: asan-unit-test asan-cluster-test tsan-unit-test tsan-cluster-test

asan-build tsan-build: %-build: test-packages
	scripts/build build-$* $(SANITIZERS_$*) all

asan-unit-test tsan-unit-test: %-unit-test: %-build
	$(WITH_SANITIZERS) $(CTEST) --test-dir build-$* --label-exclude no_sanitizers

asan-cluster-test tsan-cluster-test: %-cluster-test: test-packages
	scripts/build build-$* $(SANITIZERS_$*) kintsugi
	$(WITH_SANITIZERS) scripts/run_pytest build-$*/kintsugi -m sanitizers --cores-per-process=4

fuzz-test: test-packages
	FUZZ_OPTIONS='-seed=1 -runs=20000' scripts/run_fuzzers build-fuzz 120

package: build
	scripts/build_package $(BUILD_DIRECTORY)

format:
	git ls-files -z '*.cc' '*.h' | xargs -0 clang-format -i

clean:
	rm -rf $(BUILD_DIRECTORY) build-asan build-tsan build-fuzz
