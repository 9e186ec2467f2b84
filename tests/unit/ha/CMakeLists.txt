pairstore_add_test(ha pairstore_ha)
