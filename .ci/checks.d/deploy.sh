# shellcheck shell=bash
shellcheck .ci/{run,test,quick,stages.sh} .ci/*.d/*.sh deploy/build-release deploy/fogsum-trial deploy/debian/{postinst,prerm,postrm} internal/verify/*/testdata/*.sh
promtool check config deploy/prometheus/prometheus.yml
promtool test rules deploy/prometheus/alerts_test.yml
