package grpcfence

// NewUnaryInterceptor lets tests call the interceptor without a network.
var NewUnaryInterceptor = newUnaryInterceptor
