format_version: 1
timing: {interval: 15m, cutoff: 45s, deadline: 120s}
id: "30313233343536373839616263646566"
authority_key: "2dadeba63c8ea03a8a094cfbf71ff522bdb68fe4585e5938a42ecc18b3224b74"
center_signing_key: "be29a070d1649fb2c9fa52f8471dd5eae3f9bb864c07cba08a677c8367b69f53"
center_agreement_key: "ce083a23682c9d8d00430b0289dce6dd59fed5dcb906d9e66f1148ded2722043"
