package migrate

const ConversionRetryDelay = conversionRetryDelay
