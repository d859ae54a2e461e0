JOBS ?= $(shell nproc)
BUILD_DIRECTORY ?= build
export JOBS

.PHONY: build demo lint test unit-test cluster-test sanitizer-test package format clean \
        fuzz-test test-packages

build:
	@scripts/install_packages scripts/packages.txt
	@scripts/build $(BUILD_DIRECTORY) '' kintsugi

demo: build
	$(BUILD_DIRECTORY)/kintsugi demo

test:
	$(MAKE) unit-test
	$(MAKE) cluster-test
	$(MAKE) lint
	$(MAKE) sanitizer-test
	$(MAKE) fuzz-test

test-packages:
	@scripts/install_packages scripts/packages.txt scripts/test_packages.txt

unit-test: test-packages
	scripts/build $(BUILD_DIRECTORY) '' all
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure --timeout 1800

cluster-test: test-packages build
	scripts/run_pytest $(BUILD_DIRECTORY)/kintsugi $(PYTEST_ARGUMENTS)

lint: test-packages build
	scripts/lint $(BUILD_DIRECTORY)

sanitizer-test: test-packages
	scripts/test_with_sanitizers build-asan address,undefined
	scripts/test_with_sanitizers build-tsan thread

fuzz-test: test-packages
	FUZZ_OPTIONS='-seed=1 -runs=20000' scripts/run_fuzzers build-fuzz 30

package: build
	scripts/build_package $(BUILD_DIRECTORY)

format:
	git ls-files -z '*.cc' '*.h' | xargs -0 clang-format -i

clean:
	rm -rf $(BUILD_DIRECTORY) build-asan build-tsan build-fuzz
