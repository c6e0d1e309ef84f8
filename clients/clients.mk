# The targets for the clients in other languages. Paths are relative to the repository's root.

TYPESCRIPT := clients/typescript
NODE_MODULES := $(TYPESCRIPT)/node_modules/.package-lock.json
TYPESCRIPT_BUILD := $(TYPESCRIPT)/dist/built
PYTHON := clients/python
VIRTUALENV := $(PYTHON)/.venv/installed
JAVA := clients/java
JAVA_BUILD := $(JAVA)/target/built
JAVA_GOALS := package jar:test-jar dependency:copy-dependencies
# These runs are too short for the optimizing compiler to pay off.
MAVEN := MAVEN_OPTS="-XX:TieredStopAtLevel=1 $$MAVEN_OPTS" mvn --quiet --batch-mode
# This project has the client and its adapters as modules.
ALL_JAVA_MODULES := --file $(JAVA)/adapters --activate-profiles tests

# A language whose tools are missing is skipped, except with CI=true.
ALL_CLIENT_LANGUAGES := java python typescript
CLIENT_LANGUAGES := $(if $(filter true,$(CI)),$(ALL_CLIENT_LANGUAGES),$(shell \
	command -v mvn >/dev/null && echo java; \
	python3 -c 'import ensurepip, sys; sys.exit(sys.version_info < (3, 11))' 2>/dev/null && echo python; \
	command -v npm >/dev/null && echo typescript))
SKIPPED_LANGUAGES := $(filter-out $(CLIENT_LANGUAGES),$(ALL_CLIENT_LANGUAGES))

.PHONY: list-client-languages clients-build clients-lint clients-test clients-benchmark-build
.PHONY: $(foreach step,build lint test,$(ALL_CLIENT_LANGUAGES:=-$(step)))

list-client-languages:
	@echo $(CLIENT_LANGUAGES)

# The main Makefile runs one recipe at a time, so a separate make runs the languages at once.
clients-build clients-lint clients-test: clients-%:
	$(if $(CLIENT_LANGUAGES),$(MAKE) --no-print-directory --file clients/clients.mk --jobs 3 --old-file build $(CLIENT_LANGUAGES:=-$*))
	@$(if $(SKIPPED_LANGUAGES),echo "Skipping the clients for $(SKIPPED_LANGUAGES): docs/operating/install.md lists their tools.",:)

clients-test $(ALL_CLIENT_LANGUAGES:=-test): build
$(ALL_CLIENT_LANGUAGES:=-test): export MERIDIAN_BINARY := $(CURDIR)/bin/meridian

clients-benchmark-build: $(ALL_CLIENT_LANGUAGES:=-build)
	go build -o bin/client-benchmark ./clients/benchmark

$(NODE_MODULES): $(TYPESCRIPT)/package-lock.json
	cd $(TYPESCRIPT) && npm ci --no-audit --no-fund

# A build deletes the previous one, which a running test may be using, so it runs only after a change.
$(TYPESCRIPT_BUILD): $(NODE_MODULES) $(shell find $(addprefix $(TYPESCRIPT)/,src test tools tsconfig.json))
	cd $(TYPESCRIPT) && npm run --silent build
	touch $@

typescript-build: $(TYPESCRIPT_BUILD)

typescript-lint: $(NODE_MODULES)
	cd $(TYPESCRIPT) && npm run --silent lint

typescript-test: $(TYPESCRIPT_BUILD)
	cd $(TYPESCRIPT) && node --test dist/test/*.test.js

$(VIRTUALENV): $(PYTHON)/requirements-dev.txt $(PYTHON)/pyproject.toml
	cd $(PYTHON) && python3 -m venv .venv && .venv/bin/pip install --quiet --disable-pip-version-check -r requirements-dev.txt
	touch $@

python-build: $(VIRTUALENV)

python-lint: $(VIRTUALENV)
	cd $(PYTHON) && .venv/bin/ruff check && .venv/bin/ruff format --check && .venv/bin/mypy

python-test: $(VIRTUALENV)
	cd $(PYTHON) && .venv/bin/pytest --quiet

$(JAVA_BUILD): $(JAVA)/pom.xml $(wildcard api/meridian/v1/*.proto fence/pgfence/sql/* fence/redisfence/lua/*) $(shell find $(JAVA)/src)
	$(MAVEN) --file $(JAVA) -DskipTests $(JAVA_GOALS)
	touch $@

java-build: $(JAVA_BUILD)

java-lint:
	$(MAVEN) $(ALL_JAVA_MODULES) checkstyle:check

# This goal leaves the archives alone, which a running test may be using.
java-test: $(JAVA_BUILD)
	$(MAVEN) $(ALL_JAVA_MODULES) test
